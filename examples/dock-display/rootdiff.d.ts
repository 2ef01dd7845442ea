export * from "rootdiff";

# adoption-3: a URL is taken as a local path

- **Found by:** an independent tester of adoption risks (a model).
- **Symptom:** `backup create s3://backups/monday` wrote the directory `./s3:` and exited with 0. `export`, `--undo-file`, `--data-dir` and `cert --dir` did the same.
- **Cause:** `s3://backups` is a valid relative path.
- **Fix:** Before any command runs, `validatePaths` refuses a path that starts with `SCHEME:/`, in arguments, flags and environment variables. It recognizes paths by
  the usage line and the flag's name, so a new command is covered without a change. The message omits the rest of the URL, which may hold a password.
- **Tests:** `TestURLInPlaceOfAPathIsRefused`; `TestEveryPathFlagIsValidated` fails for a flag that is described as a path and has another kind of name.

//go:build !linux

package server

func getAttachmentID(string) string { return "" }

func getDirectoryID(string) string { return "" }

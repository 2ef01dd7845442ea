//go:build !linux

package server

func growDescriptorTable() {}

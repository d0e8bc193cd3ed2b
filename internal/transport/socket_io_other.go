//go:build !linux || race

package transport

import "net"

func readSocket(connection net.Conn, buffer []byte) (int, error) { return connection.Read(buffer) }

func writeSocket(connection net.Conn, data []byte) (int, error) { return connection.Write(data) }

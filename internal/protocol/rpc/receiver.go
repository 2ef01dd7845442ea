package rpc

// MessageHandler takes an encoded message, which it must not use after it returns. As the argument of a stream's RecvMsg
// it gets one message, or on a stream that uses frames all further ones.
type MessageHandler = func(message []byte) error

// ReceiveEach passes each message of a client's or a server's stream to handler, and returns the first error of either.
// The calls are serial. handler must not block, since it usually runs on the reader of the stream's connection.
// A server's stream that uses frames delivers nothing while its own messages wait for the client.
func ReceiveEach(stream interface{ RecvMsg(any) error }, handler MessageHandler) error {
	var handlerErr error // gRPC would replace it.
	recordingHandler := func(message []byte) error {
		handlerErr = handler(message)
		return handlerErr
	}
	for {
		if err := stream.RecvMsg(recordingHandler); handlerErr != nil {
			return handlerErr
		} else if err != nil {
			return err
		}
	}
}

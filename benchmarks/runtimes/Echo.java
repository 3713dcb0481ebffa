import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** A server that echoes what it is sent. */
public class Echo {
  public static void main(String[] arguments) throws IOException {
    Selector selector = Selector.open();
    ServerSocketChannel listener = ServerSocketChannel.open().bind(new InetSocketAddress(8080));
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    while (true) {
      selector.select();
      for (SelectionKey key : selector.selectedKeys()) {
        if (key.isAcceptable()) {
          listener.accept().configureBlocking(false).register(selector, SelectionKey.OP_READ);
        } else if (key.channel() instanceof SocketChannel connection) {
          ByteBuffer buffer = ByteBuffer.allocate(256);
          if (connection.read(buffer) < 0) {
            connection.close();
          } else {
            connection.write(buffer.flip());
          }
        }
      }
      selector.selectedKeys().clear();
    }
  }
}

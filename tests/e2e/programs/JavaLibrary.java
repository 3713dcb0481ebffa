import java.net.*;
import java.util.*;
import java.util.concurrent.*;

/** Thread pools, the JIT and its null checks, garbage collection, sockets and a child process. */
public class JavaLibrary {
  static int length(String text) {
    try {
      return text.length();
    } catch (NullPointerException e) {
      return 0;
    }
  }

  static long churn() throws InterruptedException {
    long total = 0;
    for (int n = 0; n < 500_000; ++n) {
      total += length(n % 100_000 == 99_999 ? null : new String(new char[10]));
      if (n % 50_000 == 0) Thread.sleep(10);
    }
    return total;
  }

  static int deepest(int depth) {
    try {
      return deepest(depth + 1);
    } catch (StackOverflowError e) {
      return depth;
    }
  }

  public static void main(String[] arguments) throws Exception {
    ExecutorService pool = Executors.newFixedThreadPool(4);
    long total = 0;
    for (Future<Long> part : pool.invokeAll(Collections.<Callable<Long>>nCopies(4, JavaLibrary::churn))) {
      total += part.get();
    }
    System.out.println("threads " + total);
    System.out.println("overflow " + (deepest(0) > 1000));

    ServerSocket server = new ServerSocket(8080);
    pool.submit(() -> {
      try (Socket peer = server.accept()) {
        Thread.sleep(1000);
        peer.getOutputStream().write("hello".getBytes());
      }
      return null;
    });
    long start = System.nanoTime();
    String reply = new String(new Socket(InetAddress.getLocalHost(), 8080).getInputStream().readAllBytes());
    System.out.println("socket " + reply + " " + Math.round((System.nanoTime() - start) / 1e9));
    System.out.print(new String(new ProcessBuilder("echo", "child").start().getInputStream().readAllBytes()));
    pool.shutdown();
    System.out.println("chance " + UUID.randomUUID() + " " + new Object().hashCode() + " " + System.nanoTime());
  }
}

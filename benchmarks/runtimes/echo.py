"""A server that echoes what it is sent."""

import asyncio


async def echo(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while line := await reader.readline():
        writer.write(line)


async def serve() -> None:
    server = await asyncio.start_server(echo, "0.0.0.0", 8080)
    await server.serve_forever()


asyncio.run(serve())

"""A pymodbus unit that prints its port, and then each write as it performs it.

Coil 1 and register 1 behave. A write to coil 2 acts and gets no reply, one to coil 3 acts and
loses its connection, and one to coil 4 acts and reports a device failure.
"""
import asyncio
import sys

from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.pdu import ExceptionResponse
from pymodbus.server.async_io import ModbusTcpServer


class Printing(ModbusSequentialDataBlock):
    def __init__(self, kind):
        super().__init__(0, [0] * 10)
        self.kind = kind

    def setValues(self, address, values):
        print(self.kind, address, int(values[0]), flush=True)
        super().setValues(address, values)


async def main():
    def misbehave(response):
        address = getattr(response, "address", None)
        if address == 3:
            for connection in list(server.active_connections.values()):
                connection.transport.abort()
        if address in (2, 3):
            response.should_respond = False
        if address == 4:
            failure = ExceptionResponse(response.function_code, 4)
            failure.transaction_id, failure.unit_id = response.transaction_id, response.unit_id
            return failure, False
        return response, False

    unit = ModbusSlaveContext(
        co=Printing("coil"),
        hr=Printing("register"),
        di=ModbusSequentialDataBlock(0, [0, 1, 0, 0, 1, 0, 0, 1, 0, 1]),
        ir=ModbusSequentialDataBlock(0, [0, 11000, 65535]),
        zero_mode=True,
    )
    server = ModbusTcpServer(ModbusServerContext(unit), address=("127.0.0.1", 0), response_manipulator=misbehave)
    serving = asyncio.create_task(server.serve_forever())
    await server.serving
    print(server.server.sockets[0].getsockname()[1], flush=True)
    await asyncio.to_thread(sys.stdin.read)
    serving.cancel()


asyncio.run(main())

"""A client for Hopmail. Start with `Client`."""

from .client import Broadcast, Client
from .errors import DeadLetters, FeedBreak, HopmailError, PartlySent, Unsettled
from .feeds import FeedPage, FeedRecord
from .filters import Filter
from .holds import Hold, IncompleteHolds
from .messages import Json, Message
from .sender import Receipt, Sender
from .source import Gap, Record, Source

__all__ = [
    "Broadcast",
    "Client",
    "DeadLetters",
    "FeedBreak",
    "FeedPage",
    "FeedRecord",
    "Filter",
    "Gap",
    "Hold",
    "HopmailError",
    "IncompleteHolds",
    "Json",
    "Message",
    "PartlySent",
    "Receipt",
    "Record",
    "Sender",
    "Source",
    "Unsettled",
]

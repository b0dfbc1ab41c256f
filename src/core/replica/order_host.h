// What ordering needs from the log and from a console's queue.
#pragma once

#include <optional>

#include "core/replica/command_id.h"
#include "core/replica/message.h"

namespace emberline {

struct LogPosition {
    LogIndex index = 0;
    LogHash hash = 0;
    bool operator==(const LogPosition&) const = default;
};

// A message of commands that is in the order, and that a node passed over by a checkpoint.
struct SkippedMessage {
    NodeId console{};
    Message message;
};

class OrderLog {
public:
    virtual ~OrderLog() = default;
    // The next message of commands in the order. It joins the write batch that saves the new commit point.
    virtual void append(NodeId console, const Message& message) = 0;
    // Goes on from a checkpoint, leaving a gap.
    virtual void jump_to(LogPosition position) = 0;
    // The next checkpoint is of a later view, and nothing shows yet that this log leads there.
    virtual void doubt_past() {}
    // No entry up to the tip has a later stamp.
    virtual void bound_tip(Stamp /*through*/) {}
    [[nodiscard]] virtual LogPosition tip() const = 0;
    // No gap, damage or late start: a node may vote only then.
    [[nodiscard]] virtual bool is_whole() const = 0;

    // The first index of the first gap.
    [[nodiscard]] virtual std::optional<LogIndex> first_missing() const = 0;
    // It started late, and so will never be whole.
    [[nodiscard]] virtual bool has_given_up_past() const { return false; }
    // It has delivered nothing of its history, which may be one that the mesh has given up or forgotten.
    [[nodiscard]] virtual bool is_provisional() const { return false; }
    // Only then: forgets that history.
    virtual void start_over() {}
    // No entry from this index on has an earlier stamp.
    [[nodiscard]] virtual Stamp stamp_before(LogIndex index) = 0;
    // Fills the first gap if these messages, which are in order, prove to hold all that it lacks.
    virtual void rebuild(std::span<const SkippedMessage> messages) = 0;
};

struct Draft {
    MessageKind kind = MessageKind::plain;
    Bytes body;
    std::size_t commands = 1;
};

// What ordering knows that bears on what the next message holds.
struct StampingRoom {
    std::size_t commands_max = 1;
    std::uint64_t backlog = 0;  // the messages of all sources that are known, and not yet in order
    Duration since_ordered{};   // from the stamp of the last message that was put in order
    Duration ahead{};           // of mesh time, if the stamp is later than usual for a slow disk
    Stamp unseen = 0;           // from the commit point
};

class OrderQueue {
public:
    virtual ~OrderQueue() = default;
    // This boot became a source. `last` is this console's last command in the log, if it has any.
    virtual void on_admitted(Instant now, std::optional<CommandId> last) = 0;
    // The commands that wait for a stamp, admitted or not.
    [[nodiscard]] virtual std::size_t queued() const = 0;
    [[nodiscard]] virtual bool has_urgent() const = 0;  // among those
    [[nodiscard]] virtual std::optional<Instant> next_expiry() const = 0;
    [[nodiscard]] virtual bool has_next() const = 0;
    // Takes the next command, or several if they are short, and queues the write that
    // records `id` for each. Nothing if all have expired.
    [[nodiscard]] virtual std::optional<Draft> stamp_next(Instant now, CommandId id, StampingRoom room) = 0;
    // This source's commands up to `through` are stable, or within a decided cut.
    virtual void on_accepted(Instant now, Stamp through) = 0;
    // No stamp past `clock` can become stable unless the voters hear from this source again. The log has all
    // through `committed`, which may lie before what is known to be stable.
    virtual void on_clock(Stamp clock, Stamp committed) = 0;
    // The source was dropped. The next on_admitted() settles its unaccepted commands.
    virtual void on_dropped(Instant now) = 0;
};

}  // namespace emberline

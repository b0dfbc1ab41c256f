// Takes commands from the broker, and tells its backlog from what is published while the bridge is online.
//
// The bridge subscribes to its own cursor, so each that it publishes goes through the queue that commands go
// through: a *mark*. Whatever comes after a mark reached the broker after it.
#pragma once

#include <deque>

#include "cli/bridge/bridge_plan.h"
#include "cli/bridge/command_message.h"
#include "modem/wall_clock.h"

namespace emberline {

class CommandInbox {
public:
    struct Handlers {
        std::function<void(const Answer&)> on_answer;
        std::function<void()> on_drained;  // once: the backlog has ended
        std::function<void()> on_flooded;  // once: some messages may wait for the next connection
    };

    CommandInbox(const BridgePlan& plan, MqttClient& mqtt, CursorFile& file, Handlers handlers)
        : plan_(plan), mqtt_(mqtt), file_(file), handlers_(std::move(handlers)) {}

    // `held` must have been read since the connection was opened, and the file saved.
    void start(const Mark& held, const Bookmark& published);
    // Once a second, with the cursor to retain.
    void tick(const Bookmark& published, Ticket retell_from);
    void take_command(const MqttClient::Message& message);
    void take_mark(const std::optional<RetainedCursor>& cursor);
    void take_clock(const std::string& reading);

private:
    struct SentMark {
        RetainedCursor cursor;
        std::uint64_t taken = 0;  // how many commands had come
    };

    void send_mark();
    void mark_refusals();
    bool notice_flood();
    [[nodiscard]] bool is_backlog() const;

    const BridgePlan& plan_;
    MqttClient& mqtt_;
    CursorFile& file_;
    Handlers handlers_;
    Bookmark published_;
    Mark mark_;  // the next to send
    SentMark last_;
    std::deque<SentMark> on_their_way_;
    std::uint64_t taken_ = 0;
    std::uint64_t taken_at_drain_ = 0;
    std::optional<WallTime> heard_;  // when it sent the newest mark or later reading that has come back
    int silent_ticks_ = 0;
    bool is_suspect_ = false;  // the backlog is
};

}  // namespace emberline

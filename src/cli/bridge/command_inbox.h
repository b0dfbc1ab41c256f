// Takes commands from the broker, and tells its backlog from what comes while the bridge is online.
//
// The bridge subscribes to its own cursor, so each that it publishes goes through the queue that commands go
// through: a *mark*. Whatever comes after a mark reached the broker after it. While no commands come, a
// request that changes nothing does instead, since marks would fill the queues of absent subscribers.
#pragma once

#include <deque>

#include "cli/bridge/bridge_plan.h"
#include "cli/bridge/command_message.h"
#include "daemon/http/boot_clock.h"

namespace emberline {

class CommandInbox {
public:
    struct Handlers {
        std::function<void(const Answer&)> on_answer;
        std::function<void()> on_drained;  // once: the backlog has ended
        std::function<void()> on_flooded;  // once: some messages may wait for the next connection
    };

    CommandInbox(boost::asio::io_context& loop, const BridgePlan& plan, CursorFile& file, Handlers handlers);

    // `held` must have been read since this object was made, and the file saved.
    void start(const Mark& held, const RetainedCursor& published);
    // Once a second, with the cursor to retain.
    void tick(const RetainedCursor& published, Ticket retell_from);

private:
    struct Moment {
        std::int64_t boot_ms = 0;
        std::uint64_t taken = 0;  // how many commands had come
    };
    struct SentMark {
        RetainedCursor cursor;
        Moment moment;
    };

    [[nodiscard]] Moment now() const;
    void on_connected(bool resumed);
    void take_command(const MqttClient::Message& message);
    void take_mark(const std::string& text);
    void send_mark();
    void mark_refusals();
    [[nodiscard]] bool is_flooded() const;
    bool notice_flood();
    void probe();
    void redate_mark(const Moment& drained);
    void note_drain(std::int64_t boot_ms);
    void advance_to(const Moment& moment);

    const BridgePlan& plan_;
    CursorFile& file_;
    Handlers handlers_;
    RetainedCursor published_;
    Mark mark_;  // the next to send
    BrokerOrder order_;
    std::optional<SentMark> last_;
    std::deque<SentMark> on_their_way_;
    std::uint64_t taken_ = 0;
    std::uint64_t taken_at_drain_ = 0;
    int silent_ticks_ = 0;
    bool is_suspect_ = false;  // what the broker held at the start
    WallTime awaits_no_index_until_;
    Moment began_ = now();
    MqttClient mqtt_;
};

}  // namespace emberline

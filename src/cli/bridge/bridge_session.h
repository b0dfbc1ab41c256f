#pragma once

#include <boost/asio/io_context.hpp>

#include "cli/bridge/answer_feed.h"
#include "cli/bridge/command_inbox.h"
#include "cli/bridge/event_feed.h"

namespace emberline {

// One spell of contact between a node and a broker. When any connection fails, all end, and the next session
// starts from the cursor; so no state needs mending.
class BridgeSession {
public:
    BridgeSession(BridgePlan plan, CursorFile& file, ToldAnswers& told,
                  std::function<void(LogIndex from)> on_ready);
    // Ends only by throwing: a CommandFailure that is `unreachable` if a later session may do better.
    void run();

private:
    [[nodiscard]] Bookmark find_origin() const;
    [[nodiscard]] Bookmark choose_start(const Bookmark& origin) const;
    [[nodiscard]] std::string hash_at(LogIndex index) const;  // empty if the node cannot say
    [[noreturn]] void start_over();
    void on_connected();
    void on_cursor(const std::string& text);
    void on_answer(const Answer& answer);
    void go_online();
    void end_after_flood();
    void read_log();
    void publish_entry(std::string_view line);
    void watch_node();
    [[nodiscard]] RetainedCursor present_cursor() const;
    void save_cursor();

    BridgePlan plan_;
    CursorFile& file_;
    std::function<void(LogIndex)> on_ready_;
    boost::asio::io_context loop_{1};
    boost::asio::steady_timer timer_{loop_};
    std::optional<RetainedCursor> retained_;
    LogIndex from_ = 0;
    LogIndex published_ = 0;
    Bookmark acknowledged_;
    bool reading_ = false;
    bool has_sent_cursor_ = false;
    std::optional<int> unheard_saves_ = 0;  // until the broker first passes the cursor on
    int node_silence_saves_ = 0;            // since it last answered
    bool is_asking_node_ = false;
    MqttClient mqtt_;
    AnswerFeed answers_;
    EventFeed events_;
    std::optional<CommandInbox> inbox_;  // on its own connection, so that a long queue holds up nothing else
};

}  // namespace emberline

// What goes to `answers`: the answer to each message, and every change to the console's commands.
#pragma once

#include <set>

#include "cli/bridge/bridge_plan.h"
#include "cli/bridge/command_message.h"
#include "cli/bridge/open_commands.h"

namespace emberline {

struct ToldAnswer {
    std::size_t hash = 0;
    std::int64_t taken_ms = 0;
};

// It outlasts a session, so that the next repeats few, and knows which senders still wait.
struct ToldAnswers {
    std::map<Ticket, ToldAnswer> taken;  // the last that the broker took of each command
    OpenCommands open;
};

class AnswerFeed {
public:
    AnswerFeed(const BridgePlan& plan, MqttClient& mqtt, ToldAnswers& told)
        : plan_(plan), mqtt_(mqtt), told_(told) {}

    void start(boost::asio::io_context& loop, const Mark& held, ReplyHandler on_end);
    void publish(const Answer& answer);
    // The oldest command that may change yet. The next session looks at all from there.
    [[nodiscard]] Ticket retell_from();

private:
    void answer_if_forgotten(Ticket ticket);
    void on_change(std::string_view line);
    void tell_change(Ticket ticket, bool is_open, std::string_view line);
    void require_room() const;
    void publish_refusal(const std::string& text);
    [[nodiscard]] std::string look_again(Ticket ticket, std::string_view line);
    void publish(std::string_view line, MqttClient::Done done);

    const BridgePlan& plan_;
    MqttClient& mqtt_;
    ToldAnswers& told_;
    Mark held_;
    std::set<Ticket> ahead_;    // answered from a submit, which may be newer than the changes yet to be read
    std::deque<Ticket> order_;  // oldest first; tickets themselves start anywhere at each boot
    std::map<Ticket, bool> is_open_;  // of those: the broker lacks a final answer
};

}  // namespace emberline

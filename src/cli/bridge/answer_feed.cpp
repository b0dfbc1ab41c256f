#include "cli/bridge/answer_feed.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/operate/node_target.h"
#include "daemon/http/boot_clock.h"

namespace emberline {
namespace {

using nlohmann::json;

constexpr std::size_t unanswered_max = 16384;  // MQTT numbers them in 16 bits
constexpr std::size_t told_again_min = 100;    // also covers those that are submitted during start()
// A broker may never take a longer one, and it would end every session. No valid key makes one so long.
constexpr std::size_t kept_refusal_bytes_max = 1024;

bool has_fate(const json& command) {
    const json& state = command.at("state");
    return state == "accepted" || state == "expired" || state == "unsent";
}

bool is_final(const json& command) {
    if (command.at("state") != "accepted") {
        return has_fate(command);
    }
    return !command.at("index").is_null() &&
           (command.at("if_quiet_since").is_null() || !command.at("verdict").is_null()) &&
           std::ranges::none_of(command.at("receipts"), [](const json& receipt) {
               return receipt.at("state") == "unknown" || receipt.at("state") == "delivered";
           });
}

// What it forgets is told once more, or without a second look.
template <typename Container>
void bound(Container& tickets) {
    if (tickets.size() > 2 * commands_known_max) {
        tickets.clear();
    }
}

}  // namespace

void AnswerFeed::start(boost::asio::io_context& loop, const Mark& held, ReplyHandler on_end) {
    // A broker that has crashed may have lost what it took after its mark.
    std::erase_if(told_.taken, [&](const auto& each) {
        return held.boot != this_boot() || each.second.taken_ms >= held.sent_ms;
    });
    held_ = held;
    for (const std::string& refusal : told_.open.refusals()) {
        publish_refusal(refusal);
    }
    std::size_t count = 0;
    std::map<Ticket, std::string> unlisted = told_.open.answers();
    const ApiReply listing = call_node(
        plan_.node,
        {.target = fmt::format("/v1/commands?limit={}", commands_known_max), .patience = answer_patience},
        [&](std::string_view line) {
            const Ticket ticket = json::parse(line).at("ticket");
            count = ticket == held.retell_from ? 1 : count + 1;
            unlisted.erase(ticket);
            return true;
        });
    if (!listing.ok()) {
        on_end(listing);
        return;
    }
    for (const auto& each : unlisted) {
        answer_if_forgotten(each.first);
    }
    start_call(loop, plan_.node,
               {.target = fmt::format("/v1/commands?follow=true&limit={}", count + told_again_min)},
               std::move(on_end), [this](std::string_view line) {
                   on_change(line);
                   return true;
               });
}

// A console that has lost its disk will never say more of it, though it may have gone out.
void AnswerFeed::answer_if_forgotten(Ticket ticket) {
    const ApiReply reply = call_node(
        plan_.node, {.target = fmt::format("/v1/commands/{}?stale", ticket), .patience = answer_patience});
    if (!reply.failure.empty()) {
        fail_with(reply);
    }
    if (!reply.is_refusal("unknown_ticket")) {
        return;
    }
    auto last = nlohmann::ordered_json::parse(told_.open.answers().at(ticket));
    if (!has_fate(last)) {
        last["state"] = "in_doubt";
        last["error"] = "unknown_ticket";
        last["message"] = last["summary"] =
            "the console no longer remembers it, and it may have gone out; publish it again with the same "
            "key";
    }
    publish(last.dump(), {});
}

Ticket AnswerFeed::retell_from() {
    // The console has forgotten a command that is further back than it can list.
    while (order_.size() > 1 && (!is_open_.at(order_.front()) || order_.size() > commands_known_max)) {
        is_open_.erase(order_.front());
        order_.pop_front();
    }
    return order_.empty() ? held_.retell_from : order_.front();
}

void AnswerFeed::publish(const Answer& answer) {
    if (answer.ticket) {
        bound(ahead_);
        ahead_.insert(*answer.ticket);
        told_.taken.erase(*answer.ticket);
    }
    require_room();
    publish(answer.line, {});
    told_.open.sync();  // before the broker is told that the message has arrived
}

void AnswerFeed::on_change(std::string_view line) {
    const json command = json::parse(line);
    const Ticket ticket = command.at("ticket");
    if (is_open_.insert_or_assign(ticket, true).second) {
        order_.push_back(ticket);
    }
    require_room();
    using enum MqttClient::Backlog;
    mqtt_.in_turn(
        command.value("urgent", false) ? urgent_changes : changes,
        std::bind_front(&AnswerFeed::tell_change, this, ticket, !is_final(command), std::string{line}));
}

void AnswerFeed::tell_change(Ticket ticket, bool is_open, std::string_view line) {
    const auto settle = [this, ticket, is_open] {
        if (const auto found = is_open_.find(ticket); found != is_open_.end()) {
            found->second = is_open;
        }
    };
    const std::string newest = ahead_.contains(ticket) ? look_again(ticket, line) : std::string{line};
    const std::size_t hash = std::hash<std::string>{}(newest);
    if (const auto told = told_.taken.find(ticket);
        told != told_.taken.end() && told->second.hash == hash && told->second.taken_ms < held_.sent_ms) {
        settle();
        return;
    }
    told_.taken.erase(ticket);
    publish(newest, [this, ticket, hash, settle] {
        bound(told_.taken);
        told_.taken[ticket] = {hash, boot_time_ms()};
        settle();
    });
}

std::string AnswerFeed::look_again(Ticket ticket, std::string_view line) {
    const ApiReply reply = call_node(
        plan_.node, {.target = fmt::format("/v1/commands/{}", ticket), .patience = answer_patience});
    if (!reply.failure.empty()) {
        fail_with(reply);
    }
    std::string newest = reply.ok() ? reply.body.substr(0, reply.body.find('\n')) : std::string{line};
    if (newest == line) {
        ahead_.erase(ticket);
    }
    return newest;
}

void AnswerFeed::require_room() const {
    if (mqtt_.unanswered() >= unanswered_max) {
        throw CommandFailure(ExitCode::unreachable, "the broker does not keep up");
    }
}

void AnswerFeed::publish(std::string_view line, MqttClient::Done done) {
    const std::string text{line.substr(0, line.find('\n'))};
    if (const json answer = json::parse(text); answer.contains("ticket")) {
        const Ticket ticket = answer.at("ticket");
        told_.open.note(ticket, text);
        if (has_fate(answer) || answer.value("error", "") == "unknown_ticket") {
            done = [this, ticket, text, then = std::move(done)] {
                told_.open.close(ticket, text);
                if (then) {
                    then();
                }
            };
        }
        mqtt_.publish(plan_.topics["answers"], text, MqttClient::Retain::no, std::move(done));
    } else if (text.size() > kept_refusal_bytes_max) {
        mqtt_.publish(plan_.topics["answers"], text, MqttClient::Retain::no);
    } else {
        told_.open.note_refusal(text);
        publish_refusal(text);
    }
}

void AnswerFeed::publish_refusal(const std::string& text) {
    mqtt_.publish(plan_.topics["answers"], text, MqttClient::Retain::no,
                  [this] { told_.open.close_oldest_refusal(); });
}

}  // namespace emberline

#include "cluster/host/node_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/entry/admin_record.h"
#include "core/service/read/cursor.h"
#include "daemon/api/log_line.h"
#include "daemon/http/url.h"
#include "scenario/tables.h"
#include "table/text.h"

namespace emberline::cluster {

namespace {

// Well below the requests that a node holds at once, so that a burst is never refused for our sake.
constexpr std::size_t posts_open_max = 32;

ApiRequest post_of(const Submission& submission) {
    std::string target =
        fmt::format("/v1/commands?wait=queued&expiry_s=never&retry_key={}&first_try={}&urgent={}",
                    submission.retry_key, submission.first_try, submission.urgent);
    if (!submission.targets.empty()) {
        std::string ids = spaced_ids(submission.targets);
        std::ranges::replace(ids, ' ', ',');
        target += fmt::format("&targets={}", ids);
    } else if (!submission.zone.empty()) {
        target += "&targets=" + url_encoded(std::string{zone_prefix} + submission.zone);
    }
    return {.method = "POST",
            .target = std::move(target),
            .body = {submission.payload.begin(), submission.payload.end()}};
}

}  // namespace

NodeClient::NodeClient(boost::asio::io_context& loop, NodeId node, Role role, trace::RowHandler on_row)
    : loop_(loop), node_(node), role_(role), on_row_(std::move(on_row)) {}

void NodeClient::connect(const NodeAddress& address) {
    address_ = address;
    repair();
    post_waiting();
}

void NodeClient::disconnect() {
    address_.reset();
    ++connection_;
    log_open_ = false;
    commands_open_ = false;
    waiting_.clear();
}

void NodeClient::repair() {
    if (address_ && !log_open_) {
        // The record is judged by index, so it wants whatever the node has there, of any history.
        follow(&NodeClient::log_open_,
               is_index_ambiguous_ ? "/v1/log?follow=true"
                                   : fmt::format("/v1/log?follow=true&from={}", cursor_ + 1),
               &NodeClient::on_entry);
    }
    if (address_ && !commands_open_ && role_ == Role::console) {
        // It starts with all that the console remembers, which covers any change that we missed.
        follow(&NodeClient::commands_open_,
               fmt::format("/v1/commands?follow=true&limit={}", std::numeric_limits<std::int32_t>::max()),
               &NodeClient::on_command);
    }
}

void NodeClient::follow(bool NodeClient::*open, std::string target,
                        void (NodeClient::*on_line)(std::string_view)) {
    this->*open = true;
    start_call(
        loop_, address_.value(), {.target = std::move(target)},
        [this, open, connection = connection_](const ApiReply& reply) {
            if (connection == connection_) {
                this->*open = false;
                is_index_ambiguous_ = is_index_ambiguous_ || reply.is_refusal("ambiguous_index");
            }
        },
        [this, on_line, connection = connection_](std::string_view line) {
            if (connection == connection_) {
                (this->*on_line)(line);
            }
            return connection == connection_;
        });
}

void NodeClient::on_entry(std::string_view line) {
    const LogLine parsed = parse_log_line(line);
    const Entry& entry = parsed.entry;
    if (is_index_ambiguous_ && entry.index <= cursor_) {
        return;
    }
    cursor_ = entry.index;
    on_row_(Delivery{.node = node_,
                     .index = entry.index,
                     .console = entry.console,
                     .stamp = entry.stamp,
                     .digest = digest_of(entry.payload),
                     .has_admin_mark = has_admin_mark(entry.payload)});
    if (std::ranges::count(entry.targets, node_) > 0 && to_confirm_.contains(digest_of(entry.payload))) {
        start_call(
            loop_, address_.value(),
            {.method = "POST",
             .target = fmt::format("/v1/log/{}/done", cursor_text({parsed.mesh, entry.index, entry.hash}))},
            [](const ApiReply&) {});
    }
}

// A command's retry key is its place in the scenario. Unlike a ticket, that holds across a wiped disk.
void NodeClient::on_command(std::string_view line) {
    const auto document = nlohmann::json::parse(line);
    const auto command = parse_number<std::size_t>(document.at("retry_key").get<std::string>());
    const auto is_over = [](const nlohmann::json& receipt) {
        return receipt.at("state") == "done" || receipt.at("state") == "cancelled";
    };
    const bool is_superseded =
        document.at("outcome") == "overtaken" && std::ranges::all_of(document.at("receipts"), is_over);
    if (command && (document.at("confirmed") == true || is_superseded) && unconfirmed_.erase(*command) > 0) {
        on_row_(trace::Confirmed{.command = *command, .is_superseded = is_superseded});
    }
    const auto found = command ? unaccepted_.find(*command) : unaccepted_.end();
    if (found == unaccepted_.end() || document.at("stamp").is_null()) {
        return;
    }
    const Stamp stamp = document.at("stamp");
    if (std::exchange(found->second, stamp) != stamp) {
        on_row_(trace::Stamped{.command = found->first, .stamp = stamp});
    }
    if (document.at("state") == "accepted") {
        on_row_(trace::Accepted{.command = found->first, .stamp = stamp});
        unaccepted_.erase(found);
    }
}

void NodeClient::watch(std::size_t command, bool has_targets) {
    unaccepted_.emplace(command, std::nullopt);
    if (has_targets) {
        unconfirmed_.insert(command);
    }
}

void NodeClient::submit(std::size_t command, const Submission& submission) {
    watch(command, !submission.targets.empty() || !submission.zone.empty());
    waiting_.emplace_back(command, post_of(submission));
    post_waiting();
}

void NodeClient::carry(const std::vector<Bytes>& records) {
    for (const Bytes& record : records) {
        waiting_.emplace_back(
            std::nullopt,
            ApiRequest{.method = "POST", .target = "/v1/orders", .body = {record.begin(), record.end()}});
    }
    post_waiting();
}

void NodeClient::post_waiting() {
    for (; address_ && !waiting_.empty() && posts_open_ < posts_open_max; waiting_.pop_front()) {
        auto& [command, request] = waiting_.front();
        ++posts_open_;
        start_call(loop_, *address_, std::move(request), [this, posted = command](const ApiReply& reply) {
            --posts_open_;
            // An answer with a ticket is no refusal: the console has the command in hand.
            if (posted && reply.status != 0 && reply.failure.empty() &&
                !nlohmann::json::parse(reply.body, nullptr, false).contains("ticket")) {
                on_row_(trace::Refused{*posted});
            }
            post_waiting();
        });
    }
}

}  // namespace emberline::cluster

#include "sim/swarm/simulated_gate.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/frame/command.h"
#include "core/replica/log/log_records.h"
#include "core/service/read/cursor.h"
#include "daemon/host/own_line.h"

namespace emberline {
namespace {

// The few routes that `act` calls, with no server between them and the node.
struct Routes {
    Node& node;
    const SimulatedHost& host;
    Instant now;
    const std::string& target;

    static ApiReply refusal(std::string_view error) {
        return {.status = 409, .body = to_line({{"error", error}, {"message", error}})};
    }

    [[nodiscard]] std::optional<Cursor> cursor_after(std::string_view mark) const {
        const std::size_t place = target.find(mark);
        const std::string rest = place == std::string::npos ? "" : target.substr(place + mark.size());
        return parse_cursor(rest.substr(0, rest.find_first_of("&/")));
    }

    [[nodiscard]] std::optional<ApiReply> fault_of(const std::optional<Cursor>& cursor) const {
        if (!cursor || cursor->index == 0) {
            return std::nullopt;
        }
        if (cursor->index + 1 < node.first_index()) {
            return refusal("before_first_index");
        }
        if (cursor->index > host.status().delivered) {
            return refusal(node.is_caught_up() ? "behind_cursor" : "catching_up");
        }
        const std::optional<LogHash> hash = node.hash_at(cursor->index);
        return hash == cursor->hash ? std::nullopt
                                    : std::optional{refusal(hash ? "other_history" : "refilling")};
    }

    [[nodiscard]] std::string line_of(const Entry& entry) const {
        Document line = entry_document(host.config().mesh, entry, node.freshness(now, entry));
        add_own_fields(line, node, std::bind_front(&Node::read, &node, now), host.config(), entry);
        return to_line(line);
    }

    [[nodiscard]] ApiReply read(LogIndex first, LogIndex last, bool is_inbox) const {
        const NodeId self = host.config().id;
        Document end{{"end", true}, {"newest_live", {}}, {"newest_off_roster", {}}, {"newest_unjudged", {}}};
        std::string lines;
        for (LogIndex index = first; index <= last; ++index) {
            if (index < node.first_index()) {
                return refusal("before_first_index");
            }
            service::Reading reading = node.read(now, index, {.filter = {.unit = self}, .may_wait = false});
            if (std::holds_alternative<service::NotYet>(reading)) {
                return refusal("refilling");
            }
            auto* const delivery = std::get_if<service::Delivery>(&reading);
            if (delivery == nullptr) {
                continue;
            }
            const Entry entry = std::move(*delivery).settle();
            if (!is_inbox || (entry.verdict == Verdict::applies && entry.authenticated) ||
                is_superseded_safe(entry, self)) {
                lines += line_of(entry);
            } else if (!is_superseded_at(entry, self) &&
                       (entry.verdict == Verdict::unknown || entry.verdict == Verdict::unproven)) {
                end["newest_unjudged"] = index;
            }
        }
        if (!is_inbox) {
            return {.status = 200, .body = lines};
        }
        const std::optional<LogHash> hash = last == 0 ? 0 : node.hash_at(last);
        const service::Reading newest =
            last == 0 ? service::NotYet::missing : node.read(now, last, {.proves_all = false});
        if (const auto* const got = std::get_if<service::Delivery>(&newest);
            got != nullptr && !got->freshness.catch_up) {
            end["newest_live"] = last;
        }
        end["cursor"] = cursor_text({host.config().mesh, last, hash.value_or(0)});
        end["run"] = std::to_string(host.boots());
        end["clock_s"] = to_seconds(now.time_since_epoch());
        end["newest_skipped"] = nullptr;
        return hash ? ApiReply{.status = 200, .body = lines + to_line(end)} : refusal("refilling");
    }

    [[nodiscard]] ApiReply answer() const {
        const NodeStatus status = host.status();
        const std::optional<Cursor> reported = cursor_after("/v1/log/");
        const std::optional<Cursor> from = cursor_after("from=");
        const std::optional<Cursor> after = cursor_after("after=");
        for (const std::optional<Cursor>& cursor : {reported, from, after}) {
            if (std::optional<ApiReply> fault = fault_of(cursor)) {
                return *fault;
            }
        }
        if (target.starts_with("/v1/status")) {
            Document document = status_document(host.config(), status, now);
            document["incident_began_at"] = node.incident_began_at();
            return {.status = 200, .body = to_line(document)};
        }
        if (reported) {
            const bool is_done = target.find("/done") != std::string::npos;
            std::ignore =
                node.report_outcome(now, reported->index, is_done ? Outcome::done : Outcome::failed);
        } else if (from) {
            return read(from->index, from->index, false);
        } else if (target.starts_with("/v1/inbox") || target.starts_with("/v1/log")) {
            return read(std::max(after ? after->index + 1 : 1, status.first_index),
                        std::max(status.delivered, status.first_index - 1), target.starts_with("/v1/inbox"));
        } else if (target.starts_with("/v1/renew-evidence")) {
            node.renew_evidence(now);
        }
        return {.status = 200, .body = R"({"state": null})"};
    }
};

}  // namespace

void SimulatedGate::start() {
    const auto call = [this](const std::string& /*method*/, const std::string& target, double /*most_s*/,
                             const LineHandler& /*on_line*/) {
        ApiReply reply;
        mesh_.call(unit_, [&](Node& node, Instant now) {
            reply = Routes{node, mesh_.host(unit_), now, target}.answer();
        });
        return reply;
    };
    const auto move = [this](const act::Pending& command, const std::function<bool()>& /*must_stop*/) {
        moves_.push_back({mesh_.now(), command.payload});
        return std::string{};
    };
    const auto save = [this](std::string_view text) {
        file_ = text;
        return true;
    };
    boot_ = mesh_.host(unit_).boots();
    actuator_ = std::make_unique<act::Actuator>(
        act::Topic::declare(gate_topic, "open,close", "close"), std::nullopt,
        act::parse_topic_state(file_).value_or(act::TopicState{}),
        act::Surroundings{.node = call,
                          .run = move,
                          .save = save,
                          .now_s = [this] { return to_seconds(mesh_.now()); },
                          .note = [](const std::string&) {},
                          .raise_event = [](const std::string&) { return true; },
                          .boot = std::to_string(boot_)});
}

void SimulatedGate::step() {
    const SimulatedHost& host = mesh_.host(unit_);
    if (!host.is_running()) {
        return;
    }
    SimulatedFolder& folder = mesh_.host(unit_).disk().folder;
    // Once the order is spent and the status shows its effect, it has skipped all that it may.
    if (folder.first_index_max == any_first_index && !folder.records.contains(log_late_start_key) &&
        host.sync_due() == forever) {
        const NodeStatus status = host.status();
        if (!status.disk_failing && status.is_late_start == (status.first_index > 1)) {
            folder.first_index_max = status.first_index;
        }
    }
    if (host.boots() != boot_) {
        if (may_start_late_ && mesh_.delivered_count(unit_) == 0 && boot_ > 0 && may_start_late_()) {
            // A node that has heard the mesh already saves no order that the disk could see.
            folder.first_index_max = any_first_index;
            mesh_.call(unit_, [](Node& node, Instant now) { std::ignore = node.start_at_present(now); });
        }
        start();
    } else if (std::exchange(delivered_, mesh_.delivered_count(unit_)) == delivered_ && mesh_.now() < due_) {
        return;
    }
    try {
        due_ = mesh_.now() + from_seconds(actuator_->step());
    } catch (const CommandFailure&) {
        due_ = mesh_.now() + std::chrono::seconds{1};
    }
}

}  // namespace emberline

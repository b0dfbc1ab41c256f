#include "sim/swarm/clients.h"

#include <fmt/format.h>

#include "core/service/console/tagging.h"
#include "sim/swarm/draw.h"
#include "sim/swarm/plot.h"

namespace emberline {

using namespace std::chrono_literals;

namespace {

bool is_try_of(const TryTag& tag, const Entry& entry) {
    const std::optional<TryTag> its = try_tag_of(entry);
    return its && have_same_hash(*its, tag) && entry.verdict != Verdict::forged;
}

}  // namespace

void RetryingClients::send(NodeId console) {
    const std::size_t number = commands_.size();
    Submission submission{.retry_key = random_.chance(0.7)
                                           ? fmt::format("00000000-0000-4000-8000-{:012}", number)
                                           : fmt::format("key {}", number),
                          .first_try = random_.chance(0.7)};
    std::string text = random_.chance(0.5) ? "open" : fmt::format("keyed {}", number);
    text.resize(
        draw_one(random_, std::vector<std::size_t>{text.size(), text.size(), usual_command_bytes, 217, 220}),
        '.');
    submission.payload.assign(text.begin(), text.end());
    submission.expiry = random_.chance(0.5) ? std::optional{draw_span(random_, 1s, 30s)} : std::nullopt;
    if (random_.chance(0.4)) {
        submission.targets = {mesh_.nodes().back()};
        submission.urgent = random_.chance(0.3);
    }
    Command& command = commands_.emplace_back(Command{std::move(submission), console});
    submit(command, console);
    // An impatient client has two tries on their way at once.
    std::vector<NodeId> others = mesh_.running();
    std::erase_if(others, [&](NodeId node) {
        return node == console || mesh_.host(node).config().role != Role::console;
    });
    if (is_uuid(command.submission.retry_key) && !others.empty() && random_.chance(0.3)) {
        submit(command, draw_one(random_, others));
    }
}

bool RetryingClients::retry_at(NodeId console) {
    std::vector<Command*> held;
    for (Command& command : commands_) {
        if (command.home == console || is_uuid(command.submission.retry_key)) {
            held.push_back(&command);
        }
    }
    if (!held.empty()) {
        submit(*draw_one(random_, held), console);
    }
    return !held.empty();
}

void RetryingClients::submit(Command& command, NodeId console) {
    const LogIndex logged = mesh_.host(console).agreement().log().size();
    command.tries[mesh_.submit(console, command.submission)] = logged;
    command.submission.first_try = false;
}

std::set<LogIndex> RetryingClients::indexes_told(const Command& command, const std::vector<NodeId>& nodes) {
    std::set<LogIndex> indexes;
    for (const auto& [label, logged] : command.tries) {
        const NodeId console = mesh_.submitted().at(label).console;
        if (std::ranges::count(nodes, console) == 0) {
            continue;
        }
        mesh_.call(console, [&](Node& node, Instant) {
            for (const CommandReport& report : node.commands(commands_known_max)) {
                if (report.submission.retry_key == command.submission.retry_key && report.progress.index &&
                    !report.progress.verdict) {
                    indexes.insert(*report.progress.index);
                }
            }
        });
    }
    return indexes;
}

std::optional<std::string> RetryingClients::find_fault(std::vector<NodeId> nodes) {
    std::erase_if(nodes, [this](NodeId node) { return !mesh_.host(node).is_running(); });
    if (commands_.empty() || nodes.empty()) {
        return std::nullopt;
    }
    std::vector<Entry> log;
    mesh_.call(nodes.back(), [&](Node& reader, Instant now) {
        for (LogIndex index = 1, last = reader.status(now).delivered; index <= last; ++index) {
            std::optional<Entry> entry = reader.entry(index);
            if (!entry) {
                return;
            }
            log.push_back(std::move(*entry));
        }
    });
    for (const Command& command : commands_) {
        if (auto fault = find_fault_of(command, log, nodes)) {
            return fault;
        }
    }
    return std::nullopt;
}

std::optional<std::string> RetryingClients::find_fault_of(const Command& command,
                                                          const std::vector<Entry>& log,
                                                          const std::vector<NodeId>& nodes) {
    const Submission& submission = command.submission;
    const TryTag tag = tag_of(submission, command.home, 0);
    std::optional<LogIndex> first;
    for (const Entry& entry : log) {
        if (!is_try_of(tag, entry)) {
            continue;
        }
        // A unit cannot check the MAC of a first try that went to its predecessor.
        if (first && entry.verdict == Verdict::unknown &&
            mesh_.host(nodes.back()).agreement().may_be_void(log.at(*first - 1), nodes.back())) {
            continue;
        }
        const bool is_repeat = entry.verdict == Verdict::repeat;
        has_seen_repeat_ = has_seen_repeat_ || is_repeat;
        if (entry.repeat_of != first || (is_repeat && !first)) {
            return fmt::format("key {} first counts at {}, and entry {} is {} a repeat of {}",
                               submission.retry_key, first.value_or(0), entry.index,
                               is_repeat ? "called" : "not", entry.repeat_of.value_or(0));
        }
        first = is_repeat ? first : entry.index;
    }
    for (const auto& [label, logged] : command.tries) {
        const CommandState state = mesh_.submitted().at(label).progress.state;
        if (first && *first <= logged && state > CommandState::accepted && state != CommandState::in_doubt) {
            return fmt::format("key {} counts at {}, and a later try was denied", submission.retry_key,
                               *first);
        }
    }
    std::set<LogIndex> told = indexes_told(command, nodes);
    told.erase(told.upper_bound(log.size()), told.end());
    if (!told.empty() && told != std::set{first.value_or(0)}) {
        return fmt::format("key {} counts at {}, and its consoles say {}", submission.retry_key,
                           first.value_or(0), fmt::join(told, " and "));
    }
    return std::nullopt;
}

}  // namespace emberline

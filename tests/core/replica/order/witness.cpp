#include "core/replica/order/witness.h"

#include <algorithm>

namespace emberline::order_test {

void expect(bool holds, const char* otherwise) {
    if (!holds) {
        throw Violation(otherwise);
    }
}

Serial Witness::submitted(NodeId console) {
    commands_.push_back({.console = console});
    return static_cast<Serial>(commands_.size() - 1);
}

void Witness::saved_log(NodeId node, LogIndex whole_through) {
    whole_through_[node] = std::max(whole_through_[node], whole_through);
}

void Witness::expect_majority_copies(Serial command) const {
    expect(commands_[command].copies.size() > views_.begin()->second.voter_indexes.size() / 2,
           "a command was final before a majority had saved it");
}

void Witness::accepted(Serial command) {
    expect_majority_copies(command);
    commands_[command].accepted = true;
}

void Witness::appended(LogIndex index, Serial command, Stamp stamp, const Membership& membership) {
    if (index <= log_.size()) {
        expect(log_[index - 1] == command, "two logs differ");
        return;
    }
    expect(!commands_[command].logged, "a command was delivered twice");
    expect_majority_copies(command);
    const NodeId console = commands_[command].console;
    expect(twinned_.contains(console) || !last_logged_.contains(console) || last_logged_[console] < command,
           "a console's commands changed places");
    expect(stamps_.empty() || stamps_.back() <= stamp, "the log is not in stamp order");
    const auto earlier =
        static_cast<LogIndex>(std::ranges::upper_bound(stamps_, membership.start) - stamps_.begin());
    const auto keepers = std::ranges::count_if(membership.voter_indexes,
                                               [&](NodeId node) { return whole_through_[node] >= earlier; });
    expect(stamp <= membership.start || std::cmp_greater(keepers, membership.voter_indexes.size() / 2),
           "a view went on although most of its voters lack older commands");
    last_logged_[console] = command;
    commands_[command].logged = true;
    log_.push_back(command);
    stamps_.push_back(stamp);
    count("commands delivered");
}

void Witness::jumped(LogPosition position) const {
    expect(position.index <= log_.size(), "a checkpoint is ahead of every log");
}

void Witness::entered(const Membership& membership) {
    const auto [known, is_new] = views_.try_emplace(membership.number, membership);
    const Membership& first = known->second;
    expect(first.start == membership.start && first.source_indexes == membership.source_indexes &&
               first.voter_indexes == membership.voter_indexes,
           "two views have one number");
    if (is_new && membership.number > 0) {
        const Membership& before = std::prev(known)->second;
        count("views");
        if (std::ranges::mismatch(before.voter_indexes, membership.voter_indexes).in1 !=
            before.voter_indexes.end()) {
            count("voters replaced");
        }
    }
}

void Witness::posted(const Notice& notice) {
    if (notice.key.topic == Topic::view) {
        expect(decisions_.try_emplace(notice.key.detail, notice.body).first->second == notice.body,
               "one view ended in two ways");
    }
}

void Witness::forget_views_after(ViewNumber number) {
    events_["views that every disk forgot"] +=
        std::erase_if(views_, [&](const auto& view) { return view.first > number; });
    decisions_.erase(decisions_.upper_bound(number), decisions_.end());
}

bool Witness::has_logged_all_accepted() const {
    return std::ranges::all_of(commands_,
                               [](const Command& command) { return command.logged || !command.accepted; });
}

}  // namespace emberline::order_test

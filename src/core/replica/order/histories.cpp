#include "core/replica/order/histories.h"

namespace emberline::ordering {

namespace {

// A view past the one that the order ended was decided by the voters that it gave up, and nothing is known of
// what they put in order there.
bool has_kept_all_of(const Resumption& resumption, const CommittedState& ours) {
    if (resumption.follows != history_of(ours.view) || ours.view.number > resumption.ended) {
        return false;
    }
    return ours.view.number < resumption.ended ||
           std::ranges::equal(ours.commit_point.source_indexes, resumption.ends, std::less_equal{},
                              &CommitPoint::SourceEnd::last_command);
}

}  // namespace

ViewNumber history_of(const View& view) {
    return view.resumptions.empty() ? 0 : view.resumptions.back().view;
}

void record_resumption(View& next, const View& ended, LogPosition tip) {
    Resumption resumption{history_of(ended), ended.number, next.number, next.ends, tip};
    resumption.ends.resize(ended.sources.size(), next.start.through);
    if (next.resumptions.size() == resumptions_max) {
        next.resumptions.erase(next.resumptions.begin());
    }
    next.resumptions.push_back(std::move(resumption));
}

bool is_unused(const View& view, LogPosition tip) {
    return view.sources.empty() && !view.resumptions.empty() && view.resumptions.front().follows == 0 &&
           view.resumptions.front().tip == tip;
}

bool leads_to(const Checkpoint& checkpoint, const CommittedState& ours, LogPosition tip) {
    return std::ranges::any_of(checkpoint.committed_state.view.resumptions, [&](const Resumption& one) {
        return tip == one.tip || has_kept_all_of(one, ours);
    });
}

}  // namespace emberline::ordering

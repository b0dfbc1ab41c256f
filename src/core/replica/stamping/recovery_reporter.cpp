#include "core/replica/stamping/recovery_reporter.h"

namespace emberline::ordering {

RecoveryReporter::RecoveryReporter(const Common& common) : common_(common) {
    const Timeline& timeline = common.timeline;
    const View& view = timeline.committed_state().view;
    const std::optional<SourceIndex> source_index = view.source_index_of(common.self.node);
    if (!source_index) {
        return;
    }
    Stamp last = timeline.watermarks().commit_point.through;
    timeline.pool().for_each([&](const Message& message) {
        last = message.source_index == *source_index ? std::max(last, message.stamp) : last;
    });
    old_ = OldSource{view.sources[*source_index], {last, timeline.count_through(*source_index, last)}};
}

bool RecoveryReporter::is_source_closed() const {
    const ViewChangeState& view_change = common_.view_change;
    return has_testified_ || view_change.prepares_history() ||
           (view_change.is_view_frozen() && view_change.latest_round().rests_on_disks());
}

void RecoveryReporter::testify(const Testimony& testimony) {
    has_testified_ = true;
    common_.view_change.post(common_.self.node, testimony);
}

void RecoveryReporter::step_restarted() {
    const View& view = common_.view();
    const std::optional<SourceIndex> source_index = view.source_index_of(common_.self.node);
    const ViewChangeState& view_change = common_.view_change;
    if (has_testified_ || !source_index ||
        !(view_change.prepares_history() || view_change.latest_round().rests_on_disks())) {
        return;
    }
    // A disk that knows nothing past the view's start says so, and spares the leader its wait.
    const Source& source = view.sources[*source_index];
    const bool knows_more = old_ && old_->source.is(source) && old_->last.clock > view.start.through &&
                            old_->last.count >= source.count;
    testify({.last = knows_more ? old_->last : Watermark{view.start.through, source.count}});
}

void RecoveryReporter::step_running(Watermark last) {
    if (!has_testified_ && is_source_closed()) {
        testify({.last = last, .is_running = true});
    }
}

}  // namespace emberline::ordering

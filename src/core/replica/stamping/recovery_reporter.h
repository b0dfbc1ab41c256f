#pragma once

#include "core/replica/timeline/common.h"

namespace emberline::ordering {

// When the voters must rely on their disks, a console tells them where its source ends. Every message is on
// its source's disk before it is anywhere else, so this restores whatever the voters' disks have lost.
class RecoveryReporter {
public:
    // The timeline must hold only what the disk did.
    explicit RecoveryReporter(const Common& common);

    void start_view() { has_testified_ = false; }
    // For a source of an earlier boot.
    void step_restarted();
    // For this boot's source.
    void step_running(Watermark last);
    // This boot's source stamps no more in this view.
    [[nodiscard]] bool is_source_closed() const;

private:
    struct OldSource {
        Source source;
        Watermark last;
    };

    void testify(const Testimony& testimony);

    const Common& common_;
    std::optional<OldSource> old_;
    bool has_testified_ = false;
};

}  // namespace emberline::ordering

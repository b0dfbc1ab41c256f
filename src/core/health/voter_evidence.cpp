#include "core/health/voter_evidence.h"

namespace emberline {

void VoterEvidence::update(Instant now, Stamp mesh_time, const Membership& view,
                           const Watermarks& watermarks) {
    signs_.resize(std::min(view.voter_indexes.size(), watermarks.held.size()));
    for (std::size_t index = 0; index < signs_.size(); ++index) {
        const Stamp held = watermarks.held[index];
        // A new view sets every voter's `held` to its start, which speaks only for one that it seats.
        if (Sign& sign = signs_[index];
            sign.voter != view.voter_indexes[index] || held > std::max(sign.held, view.start)) {
            sign = {view.voter_indexes[index], held, now - std::max<Stamp>(mesh_time - held, 0) * stamp_tick};
        }
    }
}

std::optional<Instant> VoterEvidence::oldest(const std::vector<NodeId>& missing) const {
    std::optional<Instant> oldest;
    for (const Sign& sign : signs_) {
        if (std::ranges::count(missing, sign.voter) == 0) {
            oldest = std::min(oldest.value_or(sign.lived), sign.lived);
        }
    }
    return oldest;
}

}  // namespace emberline

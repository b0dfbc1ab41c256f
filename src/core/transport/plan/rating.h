#pragma once

#include "core/transport/plan/field_model.h"

namespace emberline {

inline constexpr std::uint64_t rating_work_max = 1'000'000'000;

// What a schedule carries when every slot is in use and coding is ideal. Rates are in fragments a second.
struct Rating {
    float rate = 0;                // through the narrowest cut. 0 if there is only one node
    float usual_rate = 0;          // into the median node
    std::vector<NodeId> behind;    // the narrowest cut
    std::vector<NodeId> unserved;  // these are left out, since no link to them works under load
    std::uint64_t work = 0;
};

// `slots` has a set for each of the field's nodes. A search that runs out of work may miss a narrower cut.
[[nodiscard]] Rating rate_schedule(const FieldModel& field, std::span<const SlotSet> slots,
                                   std::uint64_t work_max = rating_work_max);

}  // namespace emberline

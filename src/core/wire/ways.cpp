#include "core/wire/ways.h"

#include <cmath>

namespace emberline {

namespace {

constexpr unsigned distance_bits = 8;
constexpr float distance_step = 0.25F;

}  // namespace

float rounded_distance(float distance) {
    return std::round(std::min(distance, distance_unknown) / distance_step) * distance_step;
}

void write_ways(BitWriter& out, const Ways& ways) {
    out.number(ways.size());
    for (const Way& way : ways) {
        for (const float distance : {way.distance, way.remoteness}) {
            out.bits(std::lround(rounded_distance(distance) / distance_step), distance_bits);
        }
    }
}

Ways read_ways(BitReader& in) {
    Ways ways(in.number_up_to(voters_max));
    for (Way& way : ways) {
        way.distance = static_cast<float>(in.bits(distance_bits)) * distance_step;
        way.remoteness = static_cast<float>(in.bits(distance_bits)) * distance_step;
    }
    return ways;
}

}  // namespace emberline

#include "core/entry/label_codec.h"

#include <fmt/format.h>

#include <cmath>

#include "core/base/require.h"
#include "core/base/two_way.h"

namespace emberline {

namespace {

using namespace two_way;

constexpr double steps_per_degree = 1e7;
constexpr unsigned angle_bits = 32;

void code_angle(auto& io, auto& degrees) {
    const auto steps = static_cast<std::int32_t>(std::llround(degrees * steps_per_degree));
    set(io, degrees, bits(io, steps, angle_bits) / steps_per_degree);
}

}  // namespace

template <typename Io, typename Label>
void code_label(Io& io, Label& label) {
    blob(io, label.name);
    check(io, label.name.size() <= unit_name_bytes_max);
    text(io, label.kind);
    list(io, label.zones, {zones_per_unit_max}, [&](auto& zone) { text(io, zone); });
    maybe(io, label.place, [&](auto& place) {
        code_angle(io, place.latitude);
        code_angle(io, place.longitude);
    });
}
template void code_label(BitWriter&, const UnitLabel&);
template void code_label(BitReader&, UnitLabel&);

UnitLabel as_recorded(const UnitLabel& label) {
    BitWriter out;
    code_label(out, label);
    BitReader in{out.bytes()};
    UnitLabel recorded{.id = label.id};
    code_label(in, recorded);
    if (!in.ok()) {
        throw InputError(
            fmt::format("the name, kind or zones of node {} cannot travel", fmt::underlying(label.id)));
    }
    return recorded;
}

}  // namespace emberline

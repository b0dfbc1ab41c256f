#include "core/service/admin/label_codec.h"

#include <fmt/format.h>

#include <cmath>

#include "core/base/require.h"
#include "core/base/short_text.h"

namespace emberline {

namespace {

constexpr double steps_per_degree = 1e7;
constexpr unsigned angle_bits = 32;

void write_angle(BitWriter& out, double degrees) {
    out.bits(static_cast<std::uint32_t>(std::llround(degrees * steps_per_degree)), angle_bits);
}

double read_angle(BitReader& in) {
    return static_cast<std::int32_t>(in.bits(angle_bits)) / steps_per_degree;
}

}  // namespace

void write_label(BitWriter& out, const UnitLabel& label) {
    out.blob(Bytes(label.name.begin(), label.name.end()));
    write_short_text(out, label.kind);
    out.number(label.zones.size());
    for (const std::string& zone : label.zones) {
        write_short_text(out, zone);
    }
    out.flag(label.place.has_value());
    if (label.place) {
        write_angle(out, label.place->latitude);
        write_angle(out, label.place->longitude);
    }
}

UnitLabel read_label(BitReader& in, NodeId id) {
    const ByteView name = in.blob();
    if (name.size() > unit_name_bytes_max) {
        in.fail();
    }
    UnitLabel label{.id = id, .name = {name.begin(), name.end()}, .kind = read_short_text(in)};
    label.zones.resize(in.number_up_to(zones_per_unit_max));
    std::ranges::generate(label.zones, [&] { return read_short_text(in); });
    if (in.flag()) {
        label.place = {read_angle(in), read_angle(in)};
    }
    return label;
}

UnitLabel as_recorded(const UnitLabel& label) {
    BitWriter out;
    write_label(out, label);
    BitReader in{out.bytes()};
    UnitLabel recorded = read_label(in, label.id);
    if (!in.ok()) {
        throw InputError(
            fmt::format("the name, kind or zones of node {} cannot travel", fmt::underlying(label.id)));
    }
    return recorded;
}

}  // namespace emberline

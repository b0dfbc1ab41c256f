// Any bytes, as the amendments of a record that states founding zones, are refused or come back, and a roster
// takes them.
#include "core/base/bits.h"
#include "core/base/require.h"
#include "core/entry/admin_record.h"
#include "core/port/crypto.h"
#include "core/service/proof/authority.h"
#include "core/service/roster/roster_log.h"

namespace emberline {
namespace {

// A fuzzer would seldom guess its way past the fields before them.
Bytes record_around(ByteView amendments) {
    constexpr std::size_t mark_bytes = 8;
    constexpr std::uint64_t founding_zones_kind = 10;
    BitWriter out;
    out.raw(ByteView{introduction()}.first(mark_bytes));
    out.number(founding_zones_kind);
    out.number(0);
    out.raw(AdminName{});
    out.number(0);
    out.number(0);
    out.bits(1, std::numeric_limits<AdminSalt>::digits);
    for (const std::uint8_t byte : amendments) {
        out.bits(byte, 8);
    }
    out.raw(Signature{});
    return std::move(out).take();
}

void fuzz(ByteView input) {
    static const SigningKey key = Authority{{1}}.signing_key();
    const std::optional<UnitRecord> record = read_order_as<UnitRecord>(record_around(input));
    if (!record) {
        return;
    }
    require(read_order_as<UnitRecord>(sign_admin_record(key, *record)) == record, "a record comes back");
    RosterLog roster;
    roster.apply(2, *record);
    for (const Amendment& amendment : record->amended) {
        std::ignore = roster.zones(amendment.label.id, 1, end_of_log);
        std::ignore = roster.zones_known_after(amendment.label.id);
    }
}

}  // namespace
}  // namespace emberline

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    emberline::fuzz({data, size});
    return 0;
}

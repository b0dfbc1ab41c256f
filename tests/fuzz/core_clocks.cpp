// Any hellos, announcements, dates and ledgers are used or refused, and a ledger always comes back as it was
// written.
#include <fuzzer/FuzzedDataProvider.h>

#include "core/base/require.h"
#include "core/clock/clock_ledger.h"
#include "core/time/clock_handshake.h"
#include "core/time/folder_age.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    using namespace emberline;
    constexpr std::size_t hello_share_max = 30;
    FuzzedDataProvider input{data, size};
    OwnClock clock{BootId{1}};
    ClockHandshake handshake{clock, Seed{1}};
    ClockLedger ledger;
    for (Stamp time = 1; input.remaining_bytes() > 0; time += input.ConsumeIntegral<std::uint8_t>()) {
        const auto source = input.ConsumeIntegralInRange<SourceIndex>(0, consoles_max - 1);
        const Bytes bytes = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegral<std::uint8_t>());
        BitReader in{bytes};
        clock.observe(Instant{}, time);
        switch (input.ConsumeIntegralInRange(0, 4)) {
            case 0:
                handshake.hear(Instant{}, BootId{source}, in, 1);
                break;
            case 1:
                ledger.announce(source, read_announcement(in), time, time);
                break;
            case 2:
                ledger.drop(source, time);
                break;
            case 3:
                if (std::optional<FolderAge> age = FolderAge::read(bytes, time, {})) {
                    age->follow(std::array{Era{clock.name(), time, time, true, Era::Bounds{time, time}}});
                    static_cast<void>(age->may_follow_submission({.stamp = time, .waited_s = source}, {}));
                    require(FolderAge::read(age->record(), time, {}).has_value(), "a folder keeps its date");
                }
                break;
            default:
                ledger.read(in);
                ledger = in.ok() ? ledger : ClockLedger{};
        }
        BitWriter hello;
        handshake.write(Instant{}, hello);
        require(hello.bytes().size() <= hello_share_max, "it fits a hello");
        BitWriter out;
        ledger.write(out);
        BitReader written{out.bytes()};
        ClockLedger copy;
        copy.read(written);
        require(written.ok() && copy == ledger, "a ledger comes back");
    }
    return 0;
}

#include "core/service/read/shared_past.h"

#include "core/base/bits.h"
#include "core/service/command/command_body.h"

namespace emberline {
namespace {
constexpr const char* record_key = "read/shared-past";
}  // namespace

SharedPast::SharedPast(const Records& records, WriteQueue& writes) : writes_(writes) {
    if (const auto record = records.find(record_key); record != records.end()) {
        end_ = BitReader{record->second}.number_up_to(log_index_max);
    }
}

void SharedPast::on_go_on(LogIndex delivered) {
    if (!end_) {
        end_ = has_started_ ? delivered : 0;
        BitWriter out;
        out.number(*end_);
        writes_.put(record_key, std::move(out).take());
    }
}

}  // namespace emberline

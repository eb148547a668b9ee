# A boot sector that rewrites 64 blocks in turn, one in each stripe from 32 MiB on, through the
# BIOS. It stops for good after an I/O error, or if a block does not hold its previous write.
        .code16
        .set BUFFER, 0x8000
        .set BLOCK_COUNT, 64
        xor %ax, %ax
        mov %ax, %ds
        xor %ebx, %ebx                  # The number of writes.
write_next_block:
        mov %ebx, %eax
        and $BLOCK_COUNT - 1, %eax
        shl $9, %eax
        add $65536, %eax
        mov %eax, first_sector
        mov $0x42, %ah
        call transfer_block
        mov %ebx, %eax
        sub $BLOCK_COUNT, %eax
        jb 1f
        cmp BUFFER, %eax
        jne stop_guest
1:      mov %ebx, BUFFER
        mov $0x4300, %ax
        call transfer_block
        inc %ebx
        sti
        hlt                             # Until the next timer tick.
        jmp write_next_block

transfer_block:
        mov $address_packet, %si
        mov $0x80, %dl
        int $0x13
        jc stop_guest
        ret

stop_guest:
        cli
        hlt

address_packet:
        .word 16, 8, BUFFER, 0
first_sector:
        .quad 0

        .org 510
        .word 0xaa55
